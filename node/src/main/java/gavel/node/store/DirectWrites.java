package gavel.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/**
 * Writing past the page cache. A sync then waits only for its own record, and a day's batches take no fresh pages,
 * whose first touch is slow on a virtual machine.
 */
final class DirectWrites {
    static final int BLOCK_BYTES = 4 << 10;

    private DirectWrites() {}

    /** File systems with larger blocks, and some in memory, cannot do it. Any other failure comes up again in a write. */
    static boolean workIn(Path folder) {
        try (var _ = FileChannel.open(folder.resolve("writes.probe"), CREATE, WRITE, DELETE_ON_CLOSE, option())) {
            return BLOCK_BYTES % Files.getFileStore(folder).getBlockSize() == 0;
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        }
    }

    /** The JDK exports this option, but javac gives a warning that cannot be turned off for any use of its class. */
    static OpenOption option() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new UnsupportedOperationException(e);
        }
    }
}
