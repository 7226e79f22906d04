"""Whatever is not confirmed is raised, so a program cannot overlook it."""


class DeskError(Exception):
    """The base of this package's errors."""


class Declined(DeskError):
    """The call changed nothing, and never will. The bids are as they were before it."""


class BadInput(Declined, ValueError):
    """Nothing was sent, because of the mistakes that the message lists. Rows are counted from 0."""


class Overtaken(Declined):
    """Nothing was sent, since another instruction for the same bids may be later. The rows have no mistake."""


class Unavailable(Declined):
    """The desk reaches too few validators, or was too slow for a read. The same call may work later."""


class Unconfirmed(DeskError):
    """It is not known which bids count. Making the same call again is safe."""


class NeedsAttention(DeskError):
    """The bids may have changed, but they do not stand as you meant. `Auction.statement` shows what does."""


class Cancelled(DeskError):
    """No bid in this listing counts. If the auction was postponed, `Desk.auction` finds its new listing."""
