package gavel.client.trader;

/** Told, on the caller's own thread, how many of the entries being sent or asked after have an answer. */
public interface Progress {
    Progress NONE = (_, _) -> {};

    void sent(int done, int total);
}
