package gavel.node.watch;

/** How far a process is with its warm-up. Only {@link #WARM} is fit for a rush. */
public enum Warmth {
    SKIPPED("it has skipped its warm-up, which needs " + Warmth.NEEDS),
    UNDER_WAY("its warm-up is under way"),
    PUT_OFF("its warm-up is put off, because an auction is near its close"),
    FAILED("its warm-up failed, and its log says why; restart it"),
    WARM("it has warmed up");

    /** A smaller heap has no room for the practice, nor for a day that would repay it. */
    public static final long LEAST_HEAP_BYTES = 400 << 20;

    /** The practice grows the heap to about half of this, and takes nearly as much again outside it. */
    public static final long LEAST_MACHINE_BYTES = 1_600L << 20;

    public static final String NEEDS = "1,600 MB of memory, a heap limit of 400 MB and no -Dgavel.cold";

    private final String explanation;

    Warmth(String explanation) {
        this.explanation = explanation;
    }

    String explanation() {
        return explanation;
    }
}
