package gavel.core.host;

import java.time.Duration;

/** A step that runs after the events that are already waiting, once however often it has been asked for by then. */
public final class DeferredStep {
    private final Host host;
    private final Runnable step;
    private boolean due;
    private boolean stopped;

    public DeferredStep(Host host, Runnable step) {
        this.host = host;
        this.step = step;
    }

    public void request() {
        if (!due) {
            due = true;
            host.after(Duration.ZERO, () -> {
                due = false;
                if (!stopped) {
                    step.run();
                }
            });
        }
    }

    /** It never runs again, even if it is due. */
    public void stop() {
        stopped = true;
    }
}
