package gavel.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Memory in mapped files, which the kernel can page out. The files have no names, so even a crash leaves nothing behind. */
final class Scratch {
    private static final int FILE_BYTES = 2 << 20;

    private final Path folder;
    private LongBuffer unused = LongBuffer.allocate(0);

    Scratch(Path folder) {
        this.folder = folder;
    }

    synchronized LongBuffer allocate(int words) {
        if (unused.remaining() < words) {
            unused = map(Math.max(FILE_BYTES, words * Long.BYTES));
        }
        LongBuffer taken = unused.slice(unused.position(), words);
        unused.position(unused.position() + words);
        return taken;
    }

    private LongBuffer map(int bytes) {
        try (FileChannel file = FileChannel.open(folder.resolve("scratch"), CREATE, READ, WRITE, DELETE_ON_CLOSE)) {
            // On a full disk this fails with its cause, where a write to the mapping would not.
            for (ByteBuffer zeros = ByteBuffer.allocate(bytes); zeros.hasRemaining(); ) {
                file.write(zeros);
            }
            return file.map(FileChannel.MapMode.READ_WRITE, 0, bytes)
                    .order(ByteOrder.nativeOrder())
                    .asLongBuffer();
        } catch (IOException e) {
            throw new StoreException("cannot write to the store in " + folder + ": " + e, false, e);
        }
    }
}
