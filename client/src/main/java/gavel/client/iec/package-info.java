/** The documents of IEC 62325-451-3, in which grid operators and back offices give capacity, bids and results. */
package gavel.client.iec;
