# Prints one label for each parcel of an order.
services:
  labels:
    operations:
      print:
        subscribe: orders_placed
        steps:
          # A retry repeats the labels that were printed, and prints the rest.
          - for_each: input.parcels
            as: parcel
            steps:
              - call: label_printer
                key: [input.order_id, parcel.barcode]
                values: {barcode: parcel.barcode, weight: parcel.weight}

runtime:
  operations:
    labels.print:
      preset: {broker: sqs_standard, acknowledge: after_handler, on_failure: redrive}
