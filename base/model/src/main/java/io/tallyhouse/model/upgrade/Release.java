package io.tallyhouse.model.upgrade;

/** A build of Tallyhouse, and the highest level that it can follow, which may be one that this build does not know. */
public record Release(String version, int highestLevel) {
    /** Its version is the one in {@code pom.xml}. */
    public static final Release THIS = new Release("0.7.0", Level.NEWEST.number());

    /** Commit 6724e443, whose build called itself 0.4.0. It is the only release at level 5 that does not name itself. */
    public static final Release UNNAMED = new Release("0.5.0", Level.FIVE.number());

    public boolean canFollow(Level level) {
        return highestLevel >= level.number();
    }
}
