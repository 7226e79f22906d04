package gavel.rehearsal.files;

import java.nio.file.Path;

/** A workload or record file that cannot be used. The message names the file, the place and the cause. */
public final class BadFileException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public BadFileException(Path file, String cause) {
        super(file + ": " + cause);
    }
}
