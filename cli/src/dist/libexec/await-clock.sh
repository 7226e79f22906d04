# Waits until the kernel says that the clock is synchronised, whichever time service keeps it.
# A validator that starts with its clock past a close seals that auction for good.
# The file $1 lasts until the host boots again, so a restart never waits for a time service that has failed since.
set -eu
mark=$1
is_set() { [ -e "$mark" ] || [ "$(timedatectl show --property NTPSynchronized --value)" = yes ]; }

is_set || echo "gavel: waiting for the clock to be synchronised. If you have checked it yourself, create $mark." >&2
until is_set; do sleep 1; done
[ -e "$mark" ] || : >"$mark"
