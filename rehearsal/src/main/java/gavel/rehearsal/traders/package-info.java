/** The accounts of a real day, which run the product's own trader. */
package gavel.rehearsal.traders;
