package gavel.rehearsal.traders;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Wish;
import gavel.protocol.Cluster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.Json;
import gavel.protocol.file.Passphrases;
import gavel.protocol.lane.Rank;
import gavel.wire.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Starts the installed command line, as a trader would. Thread-safe. */
final class Launcher {
    private static final int FAILED = 1;
    private static final int BAD_INPUT = 2;
    private static final int UNAVAILABLE = 3;

    private record Ended(int code, byte[] output) {}

    private final Path program;
    private final Path home;
    private final String auction;
    private final Set<Digest> slotsSeen = ConcurrentHashMap.newKeySet();

    /** Writes the cluster file into {@code home}, and the cache that {@code account create} would have made. */
    Launcher(Path home, Cluster cluster, String auction) {
        this.home = home;
        this.auction = auction;
        Path jar = Path.of(System.getProperty("java.class.path").split(":", 2)[0]);
        program = jar.toAbsolutePath().resolveSibling("../bin/gavel").normalize();
        if (!Files.isExecutable(program)) {
            throw new IllegalArgumentException("accounts that start processes need an installed gavel, at " + program);
        }
        ClusterFile.write(home.resolve("cluster.json"), cluster);
        var _ = run(List.of("prepare"));
    }

    Told place(AccountFolder folder, Instruction instruction) {
        Wish wish = instruction.wish();
        List<String> words = new ArrayList<>(List.of(
                "bid",
                "place",
                wish.lot(),
                wish.amount().toString(),
                "--deposit=" + wish.deposit().orElseThrow(),
                "--line=" + wish.line(),
                "--allow=further,deposit",
                "--account=" + folder.path(),
                "--auction=" + auction,
                "--json"));
        wish.quantity().ifPresent(megawatts -> words.add("--quantity=" + megawatts));
        Ended ended = run(words);
        return switch (ended.code()) {
            case 0 -> done(Json.decode(JsonNode.class, ended.output()));
            case BAD_INPUT -> Told.STOPPED;
            case FAILED, UNAVAILABLE -> Told.NOTHING;
            default -> throw new IllegalStateException("gavel bid place exited with " + ended.code());
        };
    }

    private Told done(JsonNode bid) {
        Digest slot = Json.decode(Digest.class, bid.get("slot"));
        return slotsSeen.add(slot)
                ? Told.saved(slot, Optional.of(Json.decodeKnown(Rank.class, Json.encode(bid.get("rank")))))
                : Told.STOOD;
    }

    private Ended run(List<String> words) {
        List<String> command = new ArrayList<>(List.of(program.toString()));
        command.addAll(words);
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(home.toFile()).redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment().keySet().removeIf(name -> name.startsWith("GAVEL_"));
        builder.environment().put("XDG_CACHE_HOME", home.toString());
        try {
            // Reading a pipe would take a platform thread from the other traders for as long as the command runs.
            Path output = Files.createTempFile(home, "output", "");
            int code = Passphrases.startWithGiven(builder.redirectOutput(output.toFile()))
                    .onExit()
                    .join()
                    .exitValue();
            return new Ended(code, Files.readAllBytes(output));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
