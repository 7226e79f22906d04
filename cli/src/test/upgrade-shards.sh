#!/usr/bin/env bash
# Upgrades a running cluster of 8 shards in the middle of an auction, and checks its balances before and after the close.
# MidAuctionUpgradeTest does the like with stored disks of 2 shards. This needs the earlier release itself, and 24 processes.
#
#     cli/src/test/upgrade-shards.sh /opt/gavel-1.2.0/bin/gavel "$PWD/gavel"
set -euo pipefail
old=$1 new=$2 traders=16
work=$(mktemp -d)
cd "$work"
trap '"$new" cluster down --dir "$work/cluster"; rm -rf "$work"' EXIT
export GAVEL_CLUSTER=$work/cluster/validator-1/cluster.json GAVEL_EXCHANGE_KEY=$work/cluster/exchange.key

# Trader N bids 100 + N and an extra on lot N, and 50 on the next trader's.
bid() {
  for n in $(seq "$4" "$5"); do
    printf 'lot,amount\nlot-%d,%d\nlot-%d,50\n' "$n" $((100 + n + $3)) $((n % traders + 1)) >bids.csv
    "$1" bid send bids.csv --auction "$2" --account "trader-$n" >/dev/null
  done
}

"$old" cluster up --dir cluster --validators 3 --shards 8 >/dev/null
echo lot,reserve,deposit >lots.csv
echo account,amount >credits.csv
for n in $(seq $traders); do
  echo "lot-$n,10,500" >>lots.csv
  echo "trader-$n,10000" >>credits.csv
  "$old" account create "trader-$n" --dir "trader-$n" >account.csv 2>/dev/null
  "$old" exchange enrol account.csv >/dev/null
done
"$old" exchange credit credits.csv --reference opening >/dev/null
"$old" exchange list lots.csv --name before --close +90s >/dev/null
bid "$old" before 0 1 $traders
"$old" auction results --wait --auction before >/dev/null
"$old" exchange list lots.csv --name across --close +4m >/dev/null
bid "$old" across 200 1 $((traders / 2))
"$old" exchange accounts --csv >before.csv
"$old" cluster down --dir cluster

"$new" cluster up --dir cluster >/dev/null
"$new" exchange accounts --csv >after.csv
diff <(cut -d, -f1-4 before.csv) <(cut -d, -f1-4 after.csv)
echo "Free, held and charged money are the same after the upgrade."
bid "$old" across 200 $((traders / 2 + 1)) $traders
"$new" auction results --wait --auction across >/dev/null
for auction in before across; do
  "$new" audit export $auction --key "$GAVEL_EXCHANGE_KEY" --out $auction >/dev/null
  "$new" audit $auction --chain audits.json | tail -n 1
done
"$new" exchange accounts --csv >settled.csv
for n in $(seq $traders); do
  charged=$((400 + 2 * n))
  grep -q "^trader-$n,$((10000 - charged)).00,0.00,$charged.00," settled.csv
done
echo "Every trader has paid for its lot in both auctions, and for nothing else."
