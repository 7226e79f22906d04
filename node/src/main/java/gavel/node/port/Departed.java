package gavel.node.port;

import java.util.Optional;

/** Stands in for a request that is over, so that whatever still waits to answer it keeps none of its memory. */
public record Departed(Caller caller, boolean wantsWire) implements Incoming {
    @Override
    public Charge charge() {
        return Charge.OVER;
    }

    @Override
    public boolean isPost() {
        return false;
    }

    @Override
    public String address() {
        return "";
    }

    @Override
    public Optional<String> authorization() {
        return Optional.empty();
    }

    @Override
    public void readBody(BodyReader reader) {}

    @Override
    public void execute(Runnable step) {}

    @Override
    public Runnable after(long delayMs, Runnable step) {
        return () -> {};
    }

    @Override
    public void notice(byte[] outlook) {}

    @Override
    public void markWithoutQuorum() {}

    @Override
    public void reply(byte[] body) {}

    @Override
    public void reply(String mediaType, SharedBody body) {}

    @Override
    public void fail(int status, String detail, byte[] json) {}
}
