package gavel.node.spare;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The organisation's own command that makes sure a machine is off, and stays off. No shell comes between, and what it
 * prints goes to the spare's own output.
 *
 * @param command the program and its arguments, in which {host} and {shard} name the process
 */
record Fence(List<String> command, Duration timeout) {
    /** Returns only if the command has exited with 0 in time. */
    void confirm(String host, int shard) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command.stream()
                        .map(word -> word.replace("{host}", host).replace("{shard}", String.valueOf(shard)))
                        .toList())
                .redirectOutput(ProcessBuilder.Redirect.INHERIT)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            process.getOutputStream().close();
            if (!process.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
                throw new IOException(command.getFirst() + " did not finish in " + timeout.toSeconds() + " s");
            }
            if (process.exitValue() != 0) {
                throw new IOException(command.getFirst() + " exited with " + process.exitValue());
            }
        } finally {
            // Left running, it could switch the machine off long after it was wanted.
            List<ProcessHandle> children = process.descendants().toList();
            process.destroyForcibly();
            children.forEach(ProcessHandle::destroyForcibly);
        }
    }
}
