package gavel.node.store;

import java.io.IOException;
import java.io.UncheckedIOException;

/** The store cannot be read or written. The message names the folder and the cause. */
public final class StoreException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    private final boolean damage;

    StoreException(String message, boolean damage, Throwable cause) {
        super(message, new IOException(message, cause));
        this.damage = damage;
    }

    /** Whether the files themselves are wrong, rather than the disk being full, busy or forbidden. */
    public boolean damage() {
        return damage;
    }
}
