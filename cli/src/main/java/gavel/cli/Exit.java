package gavel.cli;

/** How a command ended. Scripts rely on the codes. */
public enum Exit {
    OK(0),
    /** The cluster refused, or a check did not pass. */
    FAILED(1),
    /** The command line or a file is wrong. */
    BAD_INPUT(2),
    /** Too few validators answered, or the answer does not exist yet. Trying again may work. */
    UNAVAILABLE(3),
    BUG(70);

    private final int code;

    Exit(int code) {
        this.code = code;
    }

    public int code() {
        return code;
    }
}
