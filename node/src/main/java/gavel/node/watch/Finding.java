package gavel.node.watch;

/** What the doctor says of one check. */
public record Finding(String check, Level level, String detail) {
    public enum Level {
        OK,
        /** The process can do its job, with less to spare than it should have. */
        WARN,
        FAIL
    }
}
