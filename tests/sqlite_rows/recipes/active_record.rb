# Rails' Active Record, with the settings of database.yml. Usage: active_record.rb FILE COUNT
require "active_record"

ActiveRecord::Base.establish_connection(adapter: "sqlite3", database: ARGV[0], timeout: 60_000)

class Item < ActiveRecord::Base
  has_many :sales
end

class Sale < ActiveRecord::Base
end

def sell(key)
  Item.transaction do
    item = Item.find(key)
    item.update!(stock: item.stock - 1)
    item.sales.create!
  end
rescue ActiveRecord::StatementInvalid => e
  retry if e.cause.is_a?(SQLite3::BusyException)
  raise
end

Integer(ARGV[1]).times { |number| sell(number % 3) }
