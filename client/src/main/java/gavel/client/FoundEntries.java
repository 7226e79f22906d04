package gavel.client;

import gavel.protocol.bid.Entries;
import java.util.Optional;

/**
 * What validators have shown of an account's entries.
 *
 * @param shortfall present unless a quorum answered, in which case there may be more
 */
public record FoundEntries(Entries entries, Optional<ClusterException> shortfall) {}
