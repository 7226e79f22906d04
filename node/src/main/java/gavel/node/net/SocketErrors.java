package gavel.node.net;

import java.util.Objects;

/** Why a socket failed, in words for an administrator. */
public final class SocketErrors {
    private SocketErrors() {}

    public static String describe(Throwable error) {
        Throwable root = error;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        // Native errors begin with the name of the system call.
        return Objects.requireNonNullElse(root.getMessage(), root.getClass().getSimpleName())
                .replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "");
    }
}
