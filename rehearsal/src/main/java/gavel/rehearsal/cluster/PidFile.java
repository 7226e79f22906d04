package gavel.rehearsal.cluster;

import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.Presence;
import gavel.rehearsal.files.JsonFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Lets a later command find a process that this one starts. Ids are reused, so the process also names this file in its
 * command line. Its start time would not do, since that moves whenever the wall clock steps.
 */
record PidFile(Path path) {
    record Content(long pid) {}

    /** Starts a JVM that writes to {@code log}. */
    Process spawn(List<String> jvmFlags, List<String> mainAndArguments, Path log) throws IOException {
        List<String> flags = Stream.concat(Stream.of(mark()), jvmFlags.stream()).toList();
        Process process = ProcessFolder.spawn(flags, mainAndArguments, log);
        JsonFiles.write(path, new Content(process.pid()));
        return process;
    }

    Optional<ProcessHandle> running() {
        if (!Presence.exists(path)) {
            return Optional.empty();
        }
        String mark = mark();
        return ProcessHandle.of(JsonFiles.read(path, Content.class).pid())
                .filter(process -> process.info().commandLine().orElse("").contains(mark));
    }

    private String mark() {
        try {
            return "-Dgavel.pidFile=" + DurableFiles.parent(path).toRealPath().resolve(path.getFileName());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
