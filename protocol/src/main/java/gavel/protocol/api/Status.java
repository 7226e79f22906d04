package gavel.protocol.api;

import gavel.wire.Digest;
import java.util.List;

/**
 * One process's word on itself.
 *
 * @param ready whether it has finished recovery and hears a quorum, and so can give receipts
 * @param voting the validators of its shard that it hears and that have finished recovery, itself included
 * @param leader the control log's, as far as it knows, or 0
 * @param logHeight how many blocks of the control log it has applied
 */
public record Status(
        Digest cluster,
        int validator,
        int shard,
        long clockNs,
        boolean ready,
        List<Integer> voting,
        int leader,
        long logHeight) {}
