package gavel.protocol.lane;

import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Checks;
import gavel.protocol.quorum.Voice;
import gavel.protocol.quorum.Vote;
import gavel.wire.Bytes;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Packed;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/** One process's votes for batches in any lanes, with one time and under one signature. */
public record Votes(Batches batches, Vote vote) implements Voice {
    /** A certificate has a quorum of whole lists, so they must be short. */
    public static final int MAX_BATCHES = 32;

    private static final Domain STATEMENT = new Domain("votes");
    private static final int BOOT_AT = Integer.BYTES;
    private static final int NUMBER_AT = 2 * Integer.BYTES;
    private static final int DIGEST_AT = 3 * Integer.BYTES;
    private static final int ID_BYTES = DIGEST_AT + Digest.SIZE;

    /**
     * A list of batches. A tick's lists are nearly all equal and only one of those is read, so they stay encoded.
     */
    public record Batches(@Packed(ID_BYTES) Bytes encoded) {
        public Batches {
            if (encoded.length() % ID_BYTES != 0 || encoded.length() > MAX_BATCHES * ID_BYTES) {
                throw new IllegalArgumentException("one signature votes for at most " + MAX_BATCHES + " batches");
            }
            ByteBuffer in = ByteBuffer.wrap(encoded.array());
            for (int at = 0; at < encoded.length(); at += ID_BYTES) {
                if (in.getInt(at) < 1 || in.getInt(at + BOOT_AT) < 1 || in.getInt(at + NUMBER_AT) < 1) {
                    throw new IllegalArgumentException("a vote names no batch");
                }
            }
        }

        public Batches(List<BatchId> ids) {
            this(new Bytes(Wire.concat(ids.toArray())));
        }

        public List<BatchId> ids() {
            ByteBuffer in = ByteBuffer.wrap(encoded.array());
            List<BatchId> ids = new ArrayList<>(encoded.length() / ID_BYTES);
            for (int at = 0; at < encoded.length(); at += ID_BYTES) {
                LaneId lane = new LaneId(in.getInt(at), in.getInt(at + BOOT_AT));
                ids.add(new BatchId(lane, in.getInt(at + NUMBER_AT), Digest.read(encoded.array(), at + DIGEST_AT)));
            }
            return ids;
        }

        /** Whether it has the id with this encoding. */
        boolean has(byte[] id) {
            for (int at = 0; at < encoded.length(); at += ID_BYTES) {
                if (Arrays.equals(encoded.array(), at, at + ID_BYTES, id, 0, id.length)) {
                    return true;
                }
            }
            return false;
        }

        @Override
        public String toString() {
            return ids().toString();
        }

        public Digest statement(Digest auction) {
            return STATEMENT.hash(auction, this);
        }
    }

    public BooleanSupplier check(Digest auction, int shard, Checks checks) {
        return checks.vote(shard, batches.statement(auction), vote);
    }

    public long timeNs() {
        return vote.timeNs();
    }

    @Override
    public int validator() {
        return vote.validator();
    }

    @Override
    public Boots boots() {
        return vote.boots();
    }
}
