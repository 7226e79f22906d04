package gavel.protocol.lane;

/** A lane of one auction and shard. Its owner opens a new one at each boot, so it never has to recall an old one. */
public record LaneId(int owner, int boot) implements Comparable<LaneId> {
    public LaneId {
        if (owner < 1 || boot < 1) {
            throw new IllegalArgumentException("no lane has owner " + owner + " and boot " + boot);
        }
    }

    /** Reads what {@link #toString} writes. */
    public static LaneId parse(String text) {
        if (!text.matches("[0-9]{1,10}\\.[0-9]{1,10}")) {
            throw new IllegalArgumentException("a lane is written as owner.boot, such as 3.1");
        }
        int dot = text.indexOf('.');
        return new LaneId(Integer.parseInt(text, 0, dot, 10), Integer.parseInt(text.substring(dot + 1)));
    }

    @Override
    public int compareTo(LaneId other) {
        return owner != other.owner ? Integer.compare(owner, other.owner) : Integer.compare(boot, other.boot);
    }

    @Override
    public String toString() {
        return owner + "." + boot;
    }
}
