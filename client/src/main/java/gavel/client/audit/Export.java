package gavel.client.audit;

import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Names;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.Presence;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.log.Block;
import gavel.protocol.log.History;
import gavel.protocol.opening.OpenedChunk;
import gavel.protocol.tally.ProvedPage;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The folder that holds one exported auction. Nothing in it is trusted. But for the manifest and the raw entries, a
 * file is a run of parts: each a four-byte length, then one {@link Wire} value.
 */
public record Export(Path folder) {
    /**
     * Written last, so a folder that has it is a whole export.
     *
     * @param edition that of the log's last block, unless it is that of 4.0.0
     * @param curtailments how many it holds. Releases before 7.0.0 did not say
     */
    public record Manifest(
            Digest cluster, Digest auction, String name, Optional<Edition> edition, Optional<Integer> curtailments) {
        public Manifest {
            Names.check("auction", name);
        }
    }

    /** A release that cannot decode the log would call the export false, so the version keeps it out. */
    private static final FileFormat<Manifest> MANIFEST =
            new FileFormat<>("export", 1, 3, _ -> 3, Manifest.class, false);

    private static final String MANIFEST_FILE = "export.json";

    /** A file of parts of one type. */
    record Parts<T>(String name, Class<T> type) {}

    /** One part. */
    static final Parts<History> LOG = new Parts<>("log.bin", History.class);

    /** The checkpoint that follows the settlement, if there is one. */
    static final Parts<CertifiedCheckpoint> BALANCES = new Parts<>("balances.bin", CertifiedCheckpoint.class);

    /** The blocks that had curtailed the auction by the time of the export. It is left out if none had. */
    static final Parts<Block> CURTAILMENTS = new Parts<>("curtailments.bin", Block.class);

    static final Parts<OpenedChunk> RESERVES = new Parts<>("reserves.keys", OpenedChunk.class);

    static Parts<ProvedPage> rows(int shard) {
        return new Parts<>("shard-" + shard + "/rows.bin", ProvedPage.class);
    }

    /** From batch 1 to the cut. */
    static Parts<BatchHeader> headers(int shard, LaneId lane) {
        return new Parts<>(lane(shard, lane) + ".headers", BatchHeader.class);
    }

    /** In their place for a lane of stored format version 1. The last has no votes, since the log has its certificate. */
    static Parts<CertifiedHeader> batchesV1(int shard, LaneId lane) {
        return new Parts<>(lane(shard, lane) + ".batches", CertifiedHeader.class);
    }

    boolean has(Parts<?> file) {
        return Presence.exists(folder.resolve(file.name()));
    }

    static Parts<OpenedChunk> keys(int shard, LaneId lane) {
        return new Parts<>(lane(shard, lane) + ".keys", OpenedChunk.class);
    }

    /** The lane's entries end to end, as they were signed. */
    static String entries(int shard, LaneId lane) {
        return lane(shard, lane) + ".entries";
    }

    /** Throws IllegalArgumentException if this is not a whole export from that cluster. */
    public Manifest manifest(Cluster cluster) {
        if (!Presence.exists(folder.resolve(MANIFEST_FILE))) {
            throw new IllegalArgumentException(folder + " is not a finished export: it has no " + MANIFEST_FILE);
        }
        Manifest manifest = MANIFEST.read(folder.resolve(MANIFEST_FILE));
        if (!manifest.cluster().equals(cluster.id())) {
            throw new IllegalArgumentException(
                    "the export is from cluster %s, and the cluster file is for %s. An auction is audited with the cluster file of its day"
                            .formatted(manifest.cluster(), cluster.id()));
        }
        return manifest;
    }

    void write(Manifest manifest) {
        MANIFEST.write(folder.resolve(MANIFEST_FILE), manifest);
    }

    <T> void write(Parts<T> file, List<T> values) {
        List<byte[]> parts = values.parallelStream()
                .map(value -> Wire.encode(file.type(), value))
                .toList();
        ByteBuffer out = ByteBuffer.allocate(Math.toIntExact(
                parts.stream().mapToLong(part -> Integer.BYTES + part.length).sum()));
        parts.forEach(part -> out.putInt(part.length).put(part));
        write(file.name(), out.array());
    }

    /** For the owner alone, since the log has every account's balance. */
    void write(String name, byte[] bytes) {
        DurableFiles.writeSecret(folder.resolve(name), bytes);
    }

    /** Throws {@link Fault}. */
    <T> List<T> read(Parts<T> file) {
        ByteBuffer in = ByteBuffer.wrap(read(file.name()));
        List<ByteBuffer> parts = new ArrayList<>();
        while (in.hasRemaining()) {
            int length = in.remaining() < Integer.BYTES ? -1 : in.getInt();
            Fault.unless(
                    length >= 0 && length <= in.remaining(),
                    Finding.Kind.FILE,
                    file.name() + " is cut short in part " + (parts.size() + 1));
            parts.add(in.slice(in.position(), length));
            in.position(in.position() + length);
        }
        return IntStream.range(0, parts.size())
                .parallel()
                .mapToObj(i -> Fault.ifRefused(
                        Finding.Kind.FILE,
                        "part " + (i + 1) + " of " + file.name(),
                        () -> Wire.decode(file.type(), parts.get(i))))
                .toList();
    }

    /** Throws {@link Fault}. */
    byte[] read(String name) {
        Path file = folder.resolve(name);
        try {
            Fault.unless(Presence.isFile(file), Finding.Kind.FILE, name + " is missing");
            Fault.unless(Files.size(file) < Integer.MAX_VALUE - Long.BYTES, Finding.Kind.FILE, name + " is over 2 GB");
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String lane(int shard, LaneId lane) {
        return "shard-" + shard + "/lane-" + lane;
    }
}
