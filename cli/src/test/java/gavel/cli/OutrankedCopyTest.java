package gavel.cli;

/** The same where the newest folder's clock was fast, so that an old copy's changes must be sealed again. */
class OutrankedCopyTest extends OldCopyTest {
    OutrankedCopyTest() {
        newestIsAhead = true;
    }
}
