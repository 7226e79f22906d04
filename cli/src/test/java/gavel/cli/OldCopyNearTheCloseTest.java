package gavel.cli;

/** The same an hour before the close, where revisions follow the clock and an old copy's may be the higher at once. */
class OldCopyNearTheCloseTest extends OldCopyTest {
    OldCopyNearTheCloseTest() {
        close = "+1h";
    }
}
