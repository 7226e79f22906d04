package gavel.client.audit;

/** Hears how long work is going. {@link #step} comes from many threads. */
public interface Progress {
    Progress NONE = new Progress() {
        @Override
        public void begin(String task, long total) {}

        @Override
        public void step(long done) {}
    };

    /** Ends the task before, if there was one. */
    void begin(String task, long total);

    void step(long done);
}
