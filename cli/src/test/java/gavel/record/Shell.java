package gavel.record;

import gavel.rehearsal.cluster.ClusterFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Starts the built {@code gavel} command against one cluster. */
record Shell(ClusterFolder cluster, Path scratch) {
    record Ran(int exit, String out, String err) {}

    Ran run(Object... words) throws IOException, InterruptedException {
        Path out = Files.createTempFile(scratch, "out", "");
        Path err = Files.createTempFile(scratch, "err", "");
        ProcessBuilder command = new ProcessBuilder(Stream.concat(
                        Stream.of("target/gavel/bin/gavel"), Stream.of(words).map(Object::toString))
                .toList());
        command.environment().put("GAVEL_CLUSTER", cluster.clusterFile().toString());
        command.environment()
                .put("GAVEL_EXCHANGE_KEY", cluster.exchangeKeyFile().toString());
        int exit = command.redirectOutput(out.toFile())
                .redirectError(err.toFile())
                .start()
                .waitFor();
        return new Ran(exit, Files.readString(out), Files.readString(err));
    }

    /** Gives it again, as the manual says, while too few validators answer. */
    Ran insist(Object... words) throws IOException, InterruptedException {
        Ran ran = run(words);
        for (int tries = 1; ran.exit == 3 && tries < 5; tries++) {
            ran = run(words);
        }
        return ran;
    }

    void ok(Object... words) throws IOException, InterruptedException {
        Ran ran = insist(words);
        if (ran.exit != 0) {
            throw new IOException(Stream.of(words).toList() + " failed: " + ran);
        }
    }

    Path file(String content) throws IOException {
        return Files.writeString(Files.createTempFile(scratch, "file", ".csv"), content);
    }
}
