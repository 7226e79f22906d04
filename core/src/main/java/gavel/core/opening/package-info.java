/**
 * Turns a cut's ciphertexts into verified amounts. Start at {@link gavel.core.opening.Opening}, which wires the roles
 * together and routes their messages. docs/cryptography.md has the protocol and its symbols.
 *
 * <p>Every validator plays every role, each for some of the chunks. A chunk passes through them in this order:
 *
 * <ol>
 *   <li>{@code Chunks} cuts it from a firm lane. Its {@code Source} is its ciphertexts, and its {@code ChunkState} how
 *       far it has got. {@code HeadStart} makes shares near the close before they are asked for.
 *   <li>Its {@code Opener} makes an {@code Attempt}: it asks a quorum of <em>members</em> for blinded shares, combines
 *       them into a {@code Proposal}, and has the members confirm that. {@code Sharer} is a member's side.
 *   <li>{@code CombinationStore} verifies and stores the combination, by the members' signed <em>testimony</em>.
 *   <li>{@code Unlocker} votes once every chunk has one. After the unlock, {@code Releaser} opens the {@code Blinds}.
 *   <li>{@code Unblinder} computes the chunk's keys, and {@code KeyChecker} checks another's, a bundle of chunks at a time. {@code Witnesses} gathers the checkers'
 *       signatures on the amounts, and {@code AmountsVerifier} takes amounts that come with those.
 * </ol>
 *
 * <p>The roles share the rest, through {@code Parts}:
 *
 * <ul>
 *   <li>Secrecy rests on {@code Gate}, the only way to the key share.
 *   <li>Who does the work, and how long to wait for it, bears only on time. {@code Turns} has the rule for taking over a
 *       chunk, and an {@code AnswerCollector} asks just enough members. Both go by {@code PeerHealth}.
 *   <li>{@code Inbox} bounds the messages that wait, and {@code Jobs} the arithmetic.
 * </ul>
 *
 * <p>{@code Tables} is what is stored. {@code Shares} serves a lot's plain shares to readers afterwards.
 */
package gavel.core.opening;
