/**
 * Getting back what the ticks did not bring. While nothing is lost, this package only exchanges tips.
 *
 * <ul>
 *   <li><b>A lost message.</b> {@link gavel.core.repair.Repair} compares tips with the peers, and fetches the certificates
 *       and batches that are missing. {@code CertificateServer} and {@code BatchServer} answer the same questions of peers.
 *   <li><b>A lost disk.</b> {@link gavel.core.repair.Inheritance} takes over what an earlier boot may have voted for, and
 *       {@code CancelledLanes} copies the batches of an auction that is no longer in memory.
 *   <li><b>A lost owner.</b> {@code StalledBatches} finds the last certified batches of a lane that has stopped.
 *   <li><b>The close.</b> {@link gavel.core.repair.Tips} gathers the certificates behind a report or a cut, and {@code
 *       KeptCertificates} holds them for as long as a peer may ask.
 * </ul>
 */
package gavel.core.repair;
